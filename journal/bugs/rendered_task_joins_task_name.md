# A rendered event had a second `TaskName`

**Found by** a tester of clients and their logs, a model.

**Showed.** For event 4698 in XML, `count by TaskName` also gave the task `Other Object Access Events`.

**Cause.** `RenderingInfo`'s `Task` was named `TaskName`, as that event's own data are.

**Fix.** Where the event has the name already, the rendered words are `RenderedTask`, `RenderedProvider` and so on.

**Test.** `an_events_rendering_adds_no_value_to_its_data` in `records/tests/reading/product_logs.rs`.
