/** What the leader keeps in the catalog: jobs with their files and results, and where checkpoints are. */
package org.reachline.cluster.jobs;
