package org.reachline.cli.option;

import com.google.common.base.Utf8;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an argument as a path, unless that would stand for another file than was meant. */
public final class PathConverter implements ITypeConverter<Path> {
    /** Reads one of several models. One that cannot be found gets a result that says why, and holds up no other. */
    public static final class OfModels implements ITypeConverter<Path> {
        @Override
        public Path convert(String text) {
            return named(text);
        }
    }

    @Override
    public Path convert(String text) {
        Path path = named(text);
        // Java puts this character for bytes that are not UTF-8, in the arguments and in the working folder's name.
        if (path.toAbsolutePath().toString().contains("\uFFFD") && !allNamesAreUtf8()) {
            throw new TypeConversionException("the path " + path.toAbsolutePath() + " is not UTF-8; use another name");
        }
        return path;
    }

    /** To Java an empty path is the working folder. */
    private static Path named(String text) {
        if (text.isEmpty()) {
            throw new TypeConversionException("the name is empty; is a variable not set?");
        }
        return Path.of(text);
    }

    private static boolean allNamesAreUtf8() {
        try {
            return Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")))
                    && Files.readSymbolicLink(Path.of("/proc/self/cwd"))
                            .equals(Path.of("").toAbsolutePath());
        } catch (IOException _) {
            return false;
        }
    }
}
