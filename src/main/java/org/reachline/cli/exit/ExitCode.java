package org.reachline.cli.exit;

import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.report.VerdictText;

/** The exit codes that scripts rely on. With several models, the highest counts. */
public final class ExitCode {
    public static final int CLEAN = 0;
    public static final int FOUND = 1;
    public static final int BAD_INPUT = 2;
    public static final int NO_VERDICT = 3;

    private ExitCode() {}

    /** Counts only the findings that the old model lacks. A result that was compared with none vouches for nothing. */
    public static int ofNewFindings(Result result) {
        RevisionComparison against = result.against();
        if (of(result) > FOUND) {
            return of(result);
        }
        if (against == null) {
            return of(result) == CLEAN ? NO_VERDICT : FOUND;
        }
        return switch (against.verdict(result.status())) {
            case NOTHING_NEW -> VerdictText.lacksWantedCounts(result) ? NO_VERDICT : CLEAN;
            case NEW -> FOUND;
            case UNSURE -> NO_VERDICT;
        };
    }

    public static int of(Result result) {
        return switch (result.status()) {
            case COMPLETE, DECIDED, STOPPED -> {
                if (!Findings.of(result).isEmpty()) {
                    yield FOUND;
                }
                yield VerdictText.isClean(result) ? CLEAN : NO_VERDICT;
            }
            case INVALID -> BAD_INPUT;
            case QUEUED, RUNNING, REFUSED, FAILED, CANCELLED -> NO_VERDICT;
        };
    }
}
