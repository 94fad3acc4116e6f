package org.reachline.tools.generate.line;

/** What an instance passes to its module. The kind tells an edit which numbers are times that it may change. */
public sealed interface Argument {
    String text();

    /** The fastest and the slowest time of a motion. It fills two parameters. */
    record Window(int fastest, int slowest) implements Argument {
        public Window later(int ticks) {
            return new Window(fastest + ticks, slowest + ticks);
        }

        @Override
        public String text() {
            return fastest + ", " + slowest;
        }
    }

    /** A time without a tolerance, such as a timer's preset. */
    record Delay(int ticks) implements Argument {
        @Override
        public String text() {
            return String.valueOf(ticks);
        }
    }

    /** A number that edits leave alone: a capacity, a marking, or a bound that must fit another. */
    record Count(int value) implements Argument {
        @Override
        public String text() {
            return String.valueOf(value);
        }
    }
}
