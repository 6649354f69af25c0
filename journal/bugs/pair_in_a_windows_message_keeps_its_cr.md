# A pair in a Windows message kept its CR

Found by a tester (a model).

**How it showed.** In a `Message` with CRLF, `UserId=CORP\ann` found nothing and was complete, and `count by` showed the value with a CR.

**Cause.** A bare value ended at LF, and the CR before it stayed in the value.

**Fix.** The one function that ends a value drops the CRs before an LF, and a quoted value is closed by CRLF as by LF. The change is `PairsEndAtCrlf`, of [the seventh edition](../seventh-edition.md).

**Test.** `each_carried_format_has_the_same_fields_with_either_line_end` tries 13 messages in four carriers.
