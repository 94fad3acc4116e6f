package org.reachline.cli.exit;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.comparison.RevisionComparer;
import org.reachline.check.report.JsonErrors;
import org.reachline.check.report.Printable;
import org.reachline.cluster.CredentialForms;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.LostJobException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.failure.NoVerdictException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command threw into one line for the user and an exit code. Only a bug prints a stack trace. Neither shows a credential. */
public final class CommandFailures {
    private CommandFailures() {}

    public static int reportUsage(ParameterException failure, List<String> arguments, PrintWriter err) {
        MisplacedSecrets secrets = new MisplacedSecrets(arguments);
        say(err, secrets.unusedHiddenIn(secrets.knownHiddenIn(String.valueOf(failure.getMessage()))));
        UnmatchedArgumentException.printSuggestions(failure, err);
        err.println("Try '" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.BAD_INPUT;
    }

    public static int report(Throwable thrown, PrintWriter err) {
        return report(thrown, List.of(), err);
    }

    /** The failure may quote the command's {@code arguments}. */
    public static int report(Throwable thrown, List<String> arguments, PrintWriter err) {
        Throwable failure = unwrap(thrown);
        MisplacedSecrets secrets = new MisplacedSecrets(arguments);
        String cause = secrets.knownHiddenIn(
                cause(failure, () -> err.print(CredentialForms.hiddenIn(Throwables.getStackTraceAsString(failure)))));
        boolean namesNothing = failure instanceof NoSuchFileException
                || failure instanceof UnknownJobException
                || ModelException.unreadableFileIn(cause).isPresent();
        say(err, namesNothing ? secrets.unusedHiddenIn(cause) : cause);
        return switch (failure) {
            case UnknownJobException unknown when unknown.isLost() -> ExitCode.NO_VERDICT;
            case IllegalArgumentException _,
                    ModelException _,
                    UnknownJobException _,
                    ForbiddenException _,
                    NoSuchFileException _,
                    AccessDeniedException _,
                    FileAlreadyExistsException _ -> ExitCode.BAD_INPUT;
            default -> ExitCode.NO_VERDICT;
        };
    }

    /** Returns the result of a model that could not be read, checked or reported, so that it holds up no other. */
    public static Result.Unanswered asResult(String model, String job, Throwable thrown) {
        Throwable failure = unwrap(thrown);
        Status status = switch (failure) {
            case ModelException _ -> Status.INVALID;
            case RefusedException _ -> Status.REFUSED;
            default -> Status.FAILED;
        };
        return new Result.Unanswered(
                model, failure instanceof LostJobException lost ? lost.job() : job, status, describe(failure));
    }

    /** The same for a model without a job. If it failed, and was to be {@code compared}, it gets a comparison that vouches for nothing. */
    public static Result asResultWithoutJob(String model, Throwable thrown, boolean compared) {
        Result.Unanswered result = asResult(model, "", thrown);
        return compared && RevisionComparer.appliesTo(result)
                ? RevisionComparer.uncompared(result, result.error())
                : result;
    }

    /** Returns the cause for the user, and logs it if it is a bug. */
    public static String describe(Throwable thrown) {
        Throwable failure = unwrap(thrown);
        String cause = cause(
                failure, () -> LoggerFactory.getLogger(CommandFailures.class).error("A check failed", failure));
        // A model's mistake is its result, and names a file that tools open.
        return failure instanceof ModelException ? cause : CredentialForms.hiddenIn(cause);
    }

    private static String cause(Throwable failure, Runnable ifBug) {
        return switch (failure) {
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": a file is in the way";
            case JacksonException e -> JsonErrors.describe(e);
            case OutOfMemoryError e -> "out of memory: " + e.getMessage();
            case IllegalArgumentException _,
                    ModelException _,
                    UnknownJobException _,
                    NoVerdictException _,
                    RefusedException _,
                    UnavailableException _,
                    IOException _ -> String.valueOf(failure.getMessage());
            default -> {
                ifBug.run();
                yield "internal error: " + failure;
            }
        };
    }

    static void say(PrintWriter err, String message) {
        err.println("reachline: " + Printable.lines(CredentialForms.hiddenIn(message)));
    }

    /** Returns the exception that a future or a stream has wrapped. */
    private static Throwable unwrap(Throwable failure) {
        Throwable cause = Completions.unwrap(failure);
        return cause instanceof UncheckedIOException && cause.getCause() != null ? cause.getCause() : cause;
    }
}
