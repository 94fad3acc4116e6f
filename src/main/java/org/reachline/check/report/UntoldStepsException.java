package org.reachline.check.report;

/** Takes the place of a model that cannot be had. A report then gives the cause instead of what each step changed. */
public final class UntoldStepsException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UntoldStepsException(String cause) {
        super(cause);
    }

    String note() {
        return "the places cannot be shown without the model: " + getMessage();
    }
}
