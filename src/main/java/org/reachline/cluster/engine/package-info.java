/** Joins a worker to the code that checks models: the job driver, the planner, the store and the explorer. */
package org.reachline.cluster.engine;
