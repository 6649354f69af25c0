# Usual shapes of list gave the all-clear

**Found by** a tester of the clients, a model. Each entry was in the logs, and the sweep exited with 1.

| List | Cause | Now |
|---|---|---|
| A URL from XML or HTML | It was sought with `&amp;` | Also with `&` |
| `{"data": [...]}`, `{"iocs": {"keys": [...]}}` | Under an unknown key, only what has a shape counted | Their strings are entries |
| STIX's `mutex` and `windows-registry-key` objects | Likewise | Their name or key is an entry |
| MISP's key of the registry, a bar and a value | It was one text | The key is an entry too |
| A table parted by bars | Each row was one text | It is a table if two titles are known |
| Colour codes | They joined the name | They are dropped |
| ASCII appended to UTF-16 | It was read as Chinese | It is read as ASCII |

**Not chosen.** Taking every array of strings: feeds have labels such as `trojan` in them, which would be hits.

**Tests.** `query/tests/query/list_shapes.rs`.
