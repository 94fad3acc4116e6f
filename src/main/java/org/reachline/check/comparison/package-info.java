/** Compares the result of a revision with that of an old model, and guesses nothing. */
package org.reachline.check.comparison;
