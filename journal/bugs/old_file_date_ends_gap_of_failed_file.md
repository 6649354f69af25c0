# The gap of a failed or cut local file ended 26 hours after its date, though it had landed later

**Found by** a developer (a model), by reading.

**How it showed.** A broken file lands in a directory with a modification time of days ago. Answers for the time since then were complete, although it may have lines of that time.

**Cause.** The times of unread lines were bounded by the file's date alone, which a local file's writer chooses.

**Fix.** From format 7 on, the entry notes when the kernel last saw the file change, and its gap lasts until 26 hours after that.

**Test.** `the_gap_of_a_failed_or_cut_file_lasts_until_it_landed_whatever_its_date`.

**Cost.** An old broken file that was copied in lately makes recent answers partial too, until it is dismissed.
