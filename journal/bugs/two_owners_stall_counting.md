# Two owners of counting kept every window from closing

**Found by** a developer, a model.

**Showed.** In a new test of pages under crashes. While two owners ran, the stopwatch gained 12 minutes in four hours, and no `lt` verdict came.

**Cause.** A new owner did not know which rules the last round had seen, so it committed a round at once. That ousted the other, which began anew a second later and did the same.
The stopwatch does not run between owners.

**Fix.** The register `counting-rules-seen` holds that version.

**Test.** `pages_survive_crashes_two_owners_and_losses`, in `alerts/tests/alerts/counting/spill.rs`.
