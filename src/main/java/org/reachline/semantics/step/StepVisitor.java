package org.reachline.semantics.step;

/** Receives the steps that leave a state. */
@FunctionalInterface
public interface StepVisitor {
    /**
     * Takes the first {@code count} transitions of an array that is reused afterwards. A spontaneous one comes first.
     *
     * @return whether to go on
     */
    boolean step(long wait, int[] transitions, int count);
}
