# The API's description lacked `overwrites`

**Found by** the tester of clients and answers (a model).

**Showed.** Generated clients had no such setting.

**Cause.** Nothing compared the description with the settings.

**Fix.** It is described.

**Test.** `every_setting_is_described` in `cli/tests/end_to_end/openapi.rs`.
