package org.reachline.model.language.diagnostic;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.reachline.model.Location;

/** A model cannot be read. The message is for the user: {@code file:line:column: cause}. */
public final class ModelException extends RuntimeException {
    private static final String UNREADABLE = "cannot read the file: ";

    public ModelException(Location location, String cause) {
        super(encodable((location.line() == 0 ? location.file() : location.toString()) + ": " + cause
                + (location.indices() == null ? "" : " (for " + location.indices() + ")")));
    }

    /** Adds words to the end of another's message. */
    public ModelException(ModelException fault, String context) {
        super(fault.getMessage() + context);
    }

    /** For a fault of a whole file. */
    public ModelException(String file, String cause) {
        this(new Location(file, 0, 0), cause);
    }

    /** For a file that the user has named. */
    public static ModelException unreadable(String file, String reason) {
        return new ModelException(file, UNREADABLE + reason);
    }

    /** Returns the file that a message names, if that is of {@link #unreadable}. */
    public static Optional<String> unreadableFileIn(String message) {
        int end = message.indexOf(": " + UNREADABLE);
        return end < 0 ? Optional.empty() : Optional.of(message.substring(0, end));
    }

    /** A parser may quote half of a surrogate pair, which no file or message can hold. It becomes a question mark. */
    private static String encodable(String message) {
        return new String(message.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }
}
