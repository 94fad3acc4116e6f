package org.reachline.platform.concurrent;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Reads how a future ended. */
public final class Completions {
    private Completions() {}

    /** Returns what was really thrown, without the wrappers that futures add. */
    public static Throwable unwrap(Throwable failure) {
        boolean wraps = failure instanceof CompletionException || failure instanceof ExecutionException;
        return wraps && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
    }
}
