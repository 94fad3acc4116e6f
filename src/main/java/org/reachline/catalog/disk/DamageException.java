package org.reachline.catalog.disk;

import java.io.IOException;

/** A member's stored copy is damaged, and trying again will not help. */
public final class DamageException extends IOException {
    public DamageException(String message) {
        super(message);
    }

    public DamageException(String message, Throwable cause) {
        super(message, cause);
    }
}
