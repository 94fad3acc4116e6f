/** Cuts a model into tasks, and joins their answers into its result. */
package org.reachline.check.job;
