/** The catalog's leader at work: it keeps a session with each worker, runs the scheduler and answers clients. */
package org.reachline.cluster.leader;
