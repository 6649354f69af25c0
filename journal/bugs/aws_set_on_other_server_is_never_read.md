# A set of sources was continued with another server's folder

**Found by** the tester of the clients (a model).

**How it showed.** Adding an `AWSLogs` folder on a second server under the name of an existing set succeeded. The new source read the first server.

**Cause.** The set's existing sources were recognised by name and URL alone.

**Fix.** They must be on the same server too. Otherwise the name is taken, and the command is refused.

**Test.** `a_set_of_sources_is_not_continued_on_another_server`.

**Cost.** A set that was added with an endpoint needs it again to be continued.
