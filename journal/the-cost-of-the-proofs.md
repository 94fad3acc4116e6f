# The cost of the proofs
