# A spread job lost its verdict after two crashes

Case `turns-spread-confined-loses-verdict`. Found by the tester `turns`, which is a model. 22f48e5 does not have it.

After two losses `Suspicion` confined a `--spread 5` run to one node and then two, and the second lack of memory was final.

The fix of `core-spread-fails-while-nodes-reboot` lets it grow while nodes are missing, and the case passes with it. **Still open,** by reading: with ample memory the run stays on one node to its end.
