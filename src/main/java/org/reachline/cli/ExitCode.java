package org.reachline.cli;

import org.reachline.check.Result;
import org.reachline.report.Verdicts;

/** The exit codes that scripts rely on. With several models, the highest counts. */
final class ExitCode {
    static final int CLEAN = 0;
    static final int FOUND = 1;
    static final int BAD_INPUT = 2;
    static final int NO_VERDICT = 3;

    private ExitCode() {}

    static int of(Result result) {
        return switch (result.status()) {
            case COMPLETE, STOPPED -> Verdicts.counterexamples(result).isEmpty() ? CLEAN : FOUND;
            case INVALID -> BAD_INPUT;
            case QUEUED, RUNNING, REFUSED, FAILED, CANCELLED -> NO_VERDICT;
        };
    }
}
