# 6803. The rebuild on separate machines

On one machine, 40,000 connections cannot be judged: the generators and edges need most of the 32 cores, and the replicas get what is left ([6800](6800-where-the-time-goes-before-the-rebuild.md)).
**With a machine for each replica and edge, what do the brief's 40,000 gateways get from the rebuilt code and from 0.3, and what is full at the peak?**
