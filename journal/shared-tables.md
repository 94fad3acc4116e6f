# One table for the threads of a node

## Problem

Each thread was an owner, with its own nodes and memos, and owners kept in step by rounds ([spreading sets](spreading-sets.md)). On five plants of 2e8 to 2e9 states,
16 threads were 1.5 to 4.2 times as fast as one. A C++ prototype whose threads share everything gained 11 to 12 times, but never collected its nodes.
