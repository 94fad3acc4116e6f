package org.reachline.check.report;

/** Takes the place of a model that cannot be had. A report then gives the cause instead of each counterexample's steps. */
public final class UntoldStepsException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UntoldStepsException(String cause) {
        super(cause);
    }
}
