# K169: a token's connections counted against its member

A model testing the protocol suspected, and a test showed, that the holder of a used token could occupy the 1,024 connections of the member that it had enrolled.

**Cause.** A token's certificate has its member's number, and the limits were kept by number alone.

**Fix.** A token has limits of its own.

**Test.** `test_a_tokens_connections_do_not_count_against_its_member`. **Cost.** None.
