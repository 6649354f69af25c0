# A node keeps its last 64 compiled hunts, however large

**Found by** a developer (a model), by reading.

**How it showed.** A hunt with a large list takes some twenty times its size once it is compiled, and stayed until 64 others had come.

**Cause.** `CompiledJobs` was bounded by count alone.

**Fix.** The jobs that no slice runs are kept only up to 4 MB, as they were sent.

**Test.** `few_large_jobs_are_kept_once_no_slice_runs_them`.

**Cost.** Of three or more large hunts that pause between slices, one may be compiled again.
