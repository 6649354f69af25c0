# A list's hunt gave no warning of a skipped last pass

**Found by** a tester (a model), as a lead.

**How it showed.** With `--skip-last-pass`, a search warns of the files that were not read again, and a hunt said only `complete`.

**Cause.** A hunt keeps only its searches' gaps.

**Fix.** `hunt.warning` says so, and the command line prints it. Scheduled rules and first sightings still take such an answer for complete, which is what the operator has chosen.

**Test.** `a_lists_hunt_warns_of_a_last_pass_that_was_skipped`.

**Cost.** None.
