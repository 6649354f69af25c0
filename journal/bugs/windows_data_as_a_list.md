# Rules saw no data in Windows XML that a generic converter made into JSON

Found by a tester of the clients and connectors, a model.

**How it showed.** With `Data: [{"@Name": "Image", "#text": "a.exe"}]`, `Image: a.exe` never fired.

**Cause.** The name is a value, so no path named the text.

**Fix.** Reading gives each such element the path `Event.EventData.Image` too. Rules also look for `Provider.@Name`.

**Test.** `windows_data_in_a_list_answers_to_its_names`.
