/** The unit of work that every engine answers, and its answer. */
package org.reachline.model.task;
