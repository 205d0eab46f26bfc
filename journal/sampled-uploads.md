# Sampled uploads

**Problem.** With 8 billion parameters and 4,000 members, uploads of 2 bits per value are 19 Gbit/s at the servers, and 14 minutes on a member's link of 20 Mbit/s.
A round averages thousands of updates, so nearly all of those bits only reduce a noise that is already negligible.

An update therefore sends one of every 2 to 32 of its [rotated blocks](rotated-blocks.md), with the scale multiplied by that *divisor*. [docs/protocol.md](../docs/protocol.md#sampled-uploads) has the format.
