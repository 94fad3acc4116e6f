package org.reachline.tools.bench;

import java.io.PrintWriter;
import java.util.List;

/** Counts how a benchmark's answers compared, and prints each one that is wrong or missing. Not thread-safe. */
public final class AnswerAudit {
    private final PrintWriter out;
    private int right;
    private int wrong;
    private int unchecked;
    private int missing;

    AnswerAudit(PrintWriter out) {
        this.out = out;
    }

    public boolean foundWrong() {
        return wrong > 0;
    }

    public boolean foundMissing() {
        return missing > 0;
    }

    /** Counts one answer, given whether it agrees with each of the other answers that are known for the model. */
    void answered(String model, List<Boolean> agreements) {
        if (agreements.isEmpty()) {
            unchecked++;
        } else if (agreements.contains(false)) {
            wrong++;
            out.println(model + ": WRONG, differs from another answer for this model");
        } else {
            right++;
        }
    }

    void unanswered(String model, CheckRun.Unanswered job) {
        missing++;
        out.println(model + ": " + job.status() + ": " + job.error());
    }

    String describe() {
        return "answers: " + right + " right, " + wrong + " wrong, " + unchecked + " unchecked, " + missing
                + " missing";
    }
}
