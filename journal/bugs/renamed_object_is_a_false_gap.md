# An object that was renamed before it was read was a false gap

**Found by** a tester of the last fixes (a model).

**How it showed.** An upload in parts was notified, copied to its final key and deleted. Answers stayed partial until it was dismissed. So did they after a move into another source. And an object whose notification had no ETag left no gap when it was deleted unread.

**Cause.** A move was known only by an equal ETag in the same source, and a copy gets another ETag if its parts differ. Two of Hadoop's names had been excused by a list, which also excused real losses.

**Fix.** The gap is recorded, and ends on proof. One node looks in all buckets' ledgers for later objects of the same size, and works out the lost ETag from their bytes. The size of the parts is not known, so the 16 roundest that fit are tried. The list is gone.
A message of creation that lacks the ETag, size or time now counts too.

**What looks alike.** Under KMS an ETag is no hash. A rename is then the same to Spoor as a loss beside another object of that size, and stays a gap, as does a draft that its writer discards. `--exclude` keeps such drafts out.
The earlier test gave the upload the ETag `abc-2`, and so demanded that an equal size end a gap. It now has the true ETag, and a second test demands the gap for a wrong one.

**Test.** `indexer/tests/indexing/notified.rs`, and the one in `store/src/etag.rs`.

**Cost.** Answers are partial until the copy is indexed and compared. While such a gap stands, the buckets' ledgers are read at pauses that double from 2 s to 12 hours, for at most a tenth of the time, and once by each `status --wait`. Each object of the same size is read once more.
