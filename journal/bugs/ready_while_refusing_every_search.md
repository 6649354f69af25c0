# A node that refused every search said that it was ready

**Found by** a tester of the operator's tools (a model).

**How it showed.** `/readyz` stayed 200 on a node that could not write, so a balancer kept sending it searches.

**Cause.** Readiness asked only whether the catalog can be read. A search also needs its audit record stored.

**Fix.** It fails once records have been stuck for the 20 s after which searches are refused. Their uploads go on, so it recovers with no request.

**Test.** `without_the_audit_log_only_a_revocation_goes_ahead`.

**Cost.** A node learns of it only through a request. If no node can store records, a revocation must go to a node directly.
