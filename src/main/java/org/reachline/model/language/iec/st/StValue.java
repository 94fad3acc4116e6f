package org.reachline.model.language.iec.st;

/** What a variable holds during a reaction. */
public sealed interface StValue {
    StValue ZERO = new Known(0);
    StValue ONE = new Known(1);

    static StValue of(boolean truth) {
        return truth ? ONE : ZERO;
    }

    /** A number. FALSE is 0 and TRUE is 1. */
    record Known(long number) implements StValue {}

    /**
     * A value that the model does not follow. It may be passed on, but must decide nothing.
     *
     * @param what names its origin, to fit into a sentence
     */
    record Untracked(String what) implements StValue {}

    /** Whatever a cell held when the reaction began. Passing that on does not split the reaction into cases. */
    record Earlier(Cell cell) implements StValue {}
}
