# The dashboard shows measurements only (K810, K503)

**Problem.** The time left and the count of stranded records were wrong in four releases, after [two](dashboard-time-left.md) [designs](k503-time-left-as-a-range.md). In 0.6.0, models that tested it saw a rate 3 to 13 times too high,
because members that only waited kept their last rate; a countdown for a hung trainer; "up to 4 min" with 6 left; and stranded records in runs that had none.

**Cause.** The cluster does not know which members hold which records, or whether a member will go on. Every estimate had to guess both.

**Decision.** The estimates are deleted. The page shows the records accepted in the last 60 s divided by that window, which it states, and the age of the last accepted update.
With updates rarer than the window the rate jumps between zero and a spike; that is what was measured, and the age explains the zero. The curve of accepted work has the long-term rate.
