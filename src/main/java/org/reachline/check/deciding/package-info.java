/**
 * Runs the deciders on a whole model, as one task that the scheduler places like any other. {@code ModelBytes} is the form in which
 * the model travels, {@code DecidingRun} is one attempt at it, and {@code Deciders} says which run, and stores what they find.
 */
package org.reachline.check.deciding;
