# Handing a kind's files over to its new source

A new source reads its files anew, and each commit takes the same lines from the parent. That leaves what cannot be fetched. These were weighed from the code, not measured.

| How to move the rest | Verdict |
|---|---|
| Index each copy again in the new source | Leaves files without a copy, whose blocks name gaps and lead to old versions. Renumbers what is left of an overwritten file |
| Let searches of the new source read the parent's blocks | Every reader of a source's ID would have to know, rights and retention too |
| Rename the files inside their segments | All the segments of a file must change in one commit, with all their other files' |
| Merge only those files' blocks into new segments, under new IDs, and publish them | Chosen. It fetches nothing, keeps records and terms as they are, and needs no new command. Each 1,000 files cost one reading of the segments that they are in |

| How rules follow | Verdict |
|---|---|
| Add the name to each rule's `sources` | Rewrites the user's text, which the next `rule add` undoes in silence |
| The setting `split_from` | Chosen. A rule that names the parent later reads the kind too, which errs towards an alert |

0.4.0 refuses an unknown setting. So a split under format 4 is made as that release made it, and the commit that starts format 5 notes all such splits by their names and globs.
