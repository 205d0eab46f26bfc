# How a member keeps its model

**Problem.** A member decoded each version into a file, and gave the trainer a private mapping of it. With the previous version's file and the anchor, that was 10 bytes of disk per F32 parameter, of which each task wrote 6.
At 8 billion parameters, that is 80 GB, and 48 GB of writes per task. A member also encoded every block of its update, and then sent one in 32.

**The limit.** A member must keep the anchor, 2 bytes per parameter, and each round's step changes all of it. The running task's base must stay readable until the submission, because the update is the trained weights minus that base.
A submission must read every weight once, or a NaN outside of the sample would go unnoticed.

## The design

A version is kept as it was downloaded: the anchor and a difference. Any range of it is decoded when it is read.
The next step arrives while a task still needs the older anchor, so it stays *pending* beside the slice, and is applied at each read. The download after that writes it into the file.
