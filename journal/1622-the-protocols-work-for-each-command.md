# The protocol's work for each command

Every key of every command is hashed on every replica for the pending set. SipHash took 24 ns for 48 bytes, and a universal hash takes 8.
