# A line's neighbours were partial because another file had failed

**Found by** a tester of the clients, a model.

**Showed.** `spoor context` showed every line that was asked for, and exited with 3.

**Cause.** It passed on the gaps of the whole source.

**Fix.** The answer is complete if it has every record number that was wanted, and its own file was not cut short.

**Test.** `another_files_failure_leaves_a_lines_neighbours_complete`.
