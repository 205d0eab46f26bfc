# Where a member's wall time goes in the main job

Sixteen members trained 12 million records at about 600,000 a second, and used half of 32 cores. Each waited for every verdict,
and the stores delayed every batch by 30 ms.
