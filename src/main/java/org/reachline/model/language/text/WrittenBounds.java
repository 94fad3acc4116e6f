package org.reachline.model.language.text;

import org.jspecify.annotations.Nullable;

/** The bounds of a module's requirement, which may depend on the module's parameters. Immutable. */
public final class WrittenBounds {
    static final WrittenBounds NONE = new WrittenBounds(null, null);

    private final @Nullable Polynomial least;
    private final @Nullable Polynomial limit;

    /** Either is null if there is no bound on that side. */
    WrittenBounds(@Nullable Polynomial least, @Nullable Polynomial limit) {
        this.least = least;
        this.limit = limit;
    }

    /** Whether these are sure to be no looser than others, whatever the arguments. */
    public boolean areWithin(WrittenBounds others) {
        return (others.least == null || (least != null && others.least.isAtMost(least)))
                && (others.limit == null || (limit != null && limit.isAtMost(others.limit)));
    }
}
