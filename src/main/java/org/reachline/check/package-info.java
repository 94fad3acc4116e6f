/** The path from a model to its result: tasks, how each is answered, and how their answers are joined. */
package org.reachline.check;
