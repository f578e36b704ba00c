package paxos

// recentTermsOfFormat7 is all that a base may remember until format 8 is in force.
// Version 0.1 refuses a cover or a frame with more.
const recentTermsOfFormat7 = 16
