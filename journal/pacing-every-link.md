# Pacing every link

2027-01-10

**The problem.** The pacer was off between near servers, and below 20 MB/s. There, queues formed in the network, where urgency counts for nothing.
