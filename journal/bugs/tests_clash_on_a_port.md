# Tests clashed on a port

**Found by** CI.

**How it showed.** A server of one test could not bind its port.

**Cause.** Two tests could pick the same free port before either had bound it. A node that restarted at its old address had a port that the kernel also gives to connections.

**Fix.** A picked number is held by its UDP port. Nodes that restart take such a number, and the page's nodes have a loopback address of their own.

**Test.** None of its own: it is a race between processes of the tests.
