package org.reachline.language.diagnostic;

import org.reachline.model.Location;

/** A model cannot be read. The message is for the user: {@code file:line:column: cause}. */
public final class ModelException extends RuntimeException {
    public ModelException(Location location, String cause) {
        super((location.line() == 0 ? location.file() : location.toString()) + ": " + cause);
    }

    /** For a fault of a whole file. */
    public ModelException(String file, String cause) {
        this(new Location(file, 0, 0), cause);
    }
}
