package org.reachline.cli;

/** The exit codes that scripts rely on. With several models, the highest counts. */
final class ExitCode {
    static final int CLEAN = 0;
    static final int FOUND = 1;
    static final int BAD_INPUT = 2;
    static final int NO_VERDICT = 3;

    private ExitCode() {}
}
