/** Leads an attempt through its phases: layouts, consistent cuts, checkpoints, termination and counterexamples. */
package org.reachline.explore.coordinator;
