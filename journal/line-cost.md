# The CPU of a hunted line, from the request to the socket

**Problem.** Hunts of 10,000 lines set the p99, and took 0.42 ms of CPU a line on two idle nodes, against a target of 0.35 and a calculated floor of 0.22.
On ten nodes whose connections had been closed, the same hunt opened 5,128 of them and took 0.73 ms.

The figures follow.
