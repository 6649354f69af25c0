# CSV and syslog: ours against crates

Both were written by hand, and nobody had compared them with a crate. [The trial](../experiments/csv-and-syslog) gives the same records to
each, in one process on a busy Zen 5 (load 73), and takes the best of five rounds for each block. It was built without LTO.

| Records | Crate | Read differently | Spoor, MB/s | The crate |
|---|---|--:|--:|--:|
| 526,631 rows of a generated firewall's CSV | csv-core 0.1 | 0 | 1,159 | 781 |
| 7,121 lines of a real `auth.log` | syslog_loose 0.23 | 0 | 210 | 372 |
| 2,403 real lines from Beats' samples | | 103 | 254 | 443 |
| 719,740 generated lines of syslog | | 0 | 212 | 331 |
| 434,828 generated lines of DHCP | | 0 | 216 | 251 |

**CSV stays ours.** It is 1.5 times as quick although it also names each cell, since it points into the row where csv-core copies it.
Only the splitting of cells could go, about 100 lines. The rest finds headers and the ends of rows, which the crate leaves to its caller.
The samples have no real CSV with a header, so that was not tried.

**Syslog stays ours, but not for speed.** We expected to win and did not: the crate is 1.2 to 1.8 times as quick. It does less, though. Our time includes
trying each format on the message and taking its pairs, which we would still do after the crate, and the trial does not time our header alone. What decides is:

- Host, program or message differ in 4% of Beats' lines. In the three that we looked at, the line has no host (`Feb  9 21:20:08  sshd[8317]: …`).
- A search parses an indexed block again, and must get [the same fields](editions.md). We would have to keep our parser for old blocks, and
  pin the crate's version for good for new ones.
- The crate wants a year and a zone at once. We keep a time as it is written, and place it later by the file's date and the source's settings.
