# K169: a token's connections counted against its member

A model testing the protocol suspected, and a test showed, that the holder of a used token could occupy the 1,024 connections of the member that it had enrolled.

**Cause.** A token's certificate has its member's number, and the limits were kept by number alone.

**Fix.** A token has limits of its own.

**Test.** `test_a_tokens_connections_do_not_count_against_its_member`. **Cost.** None.

## Pending hints had no limit per member

The same tester computed that one member's 4,096 watchers could hold 512 MiB of sharing hints in a gateway. In a test, 300 held 37.5 MiB. They now share 16 MiB
(`test_pending_hints_of_one_member_are_bounded`). A member with over 128 clients on one gateway may lose more hints, which only order its work.
