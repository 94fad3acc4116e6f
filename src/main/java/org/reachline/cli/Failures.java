package org.reachline.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.reachline.task.NoVerdictException;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command threw into one line for the user and an exit code. Only a bug prints a stack trace. */
final class Failures {
    private Failures() {}

    static int reportUsage(ParameterException failure, PrintWriter err) {
        err.println("reachline: " + failure.getMessage());
        UnmatchedArgumentException.printSuggestions(failure, err);
        err.println("Try '" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.BAD_INPUT;
    }

    static int report(Throwable failure, PrintWriter err) {
        return switch (failure) {
            case CompletionException wrapper when wrapper.getCause() != null -> report(wrapper.getCause(), err);
            case ExecutionException wrapper when wrapper.getCause() != null -> report(wrapper.getCause(), err);
            case UncheckedIOException wrapper when wrapper.getCause() != null -> report(wrapper.getCause(), err);
            case IllegalArgumentException e -> say(err, e.getMessage(), ExitCode.BAD_INPUT);
            case NoSuchFileException e -> say(err, e.getFile() + ": no such file or folder", ExitCode.BAD_INPUT);
            case AccessDeniedException e -> say(err, e.getFile() + ": permission denied", ExitCode.BAD_INPUT);
            case FileAlreadyExistsException e -> say(err, e.getFile() + ": a file is in the way", ExitCode.BAD_INPUT);
            case NoVerdictException e -> say(err, e.getMessage(), ExitCode.NO_VERDICT);
            case IOException e -> say(err, e.getMessage(), ExitCode.NO_VERDICT);
            case OutOfMemoryError e -> say(err, "out of memory: " + e.getMessage(), ExitCode.NO_VERDICT);
            default -> {
                failure.printStackTrace(err);
                yield say(err, "internal error: " + failure, ExitCode.NO_VERDICT);
            }
        };
    }

    private static int say(PrintWriter err, @Nullable String message, int exitCode) {
        err.println("reachline: " + message);
        return exitCode;
    }
}
