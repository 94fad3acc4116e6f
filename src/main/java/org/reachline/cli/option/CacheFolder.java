package org.reachline.cli.option;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where commands keep what they can do without. */
public final class CacheFolder {
    /** Stands for the home of a user who has none. Nothing can be written below it. */
    private static final Path NO_HOME = Path.of("/dev/null");

    private CacheFolder() {}

    public static Path ofUser() {
        return variable("XDG_CACHE_HOME")
                .orElseGet(() -> variable("HOME")
                        .or(() -> absolute(System.getProperty("user.home")))
                        .orElse(NO_HOME)
                        .resolve(".cache"))
                .resolve("reachline");
    }

    private static Optional<Path> variable(String name) {
        return absolute(System.getenv(name));
    }

    private static Optional<Path> absolute(@Nullable String path) {
        return Optional.ofNullable(path).map(Path::of).filter(Path::isAbsolute);
    }
}
