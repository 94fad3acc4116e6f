/** Node processes: a cluster of them on this machine, and what each has of the machine. */
package org.reachline.cluster.process;
