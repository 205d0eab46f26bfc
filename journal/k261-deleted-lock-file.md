# K261: a deleted `client.lock` keeps other clients out

A model testing the client deleted that file under a running client. Other clients of the state directory were refused until the first had exited.

**Cause.** They take the slot, whose new lock file is free, and then find its tag cache locked.

**Fix.** A client locks the slot's directory as well as the file. The file's lock stays, because NFS shares it among hosts and 0.4.0 clients take it.

**Test.** `test_second_client_starts_after_the_first_ones_lock_file_was_deleted`.
