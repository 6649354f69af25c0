# A version that was found late doubled the lines of an undated present one

**Found by** a developer (a model), by reading.

**How it showed.** A version comes to light behind one that has been read, as when a denial of listings ends. It takes the key's entry, so the present version is read again. If that stated no times, its lines were shown twice.

**Cause.** An undated text that comes back is taken for a state that has recurred, since only its bytes were compared.

**Fix.** The same version ID shows the same write, whose lines are saved.

**Test.** `a_version_that_is_found_late_does_not_double_an_undated_present_one_on_minio`.
