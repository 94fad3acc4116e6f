/** The replicated record of jobs, results and checkpoints. */
package org.reachline.catalog;
