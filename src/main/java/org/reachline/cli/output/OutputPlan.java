package org.reachline.cli.output;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.reachline.cli.checking.InputFiles;

/**
 * The outputs of one command, all of which it declares before it changes any. An output replaces only an empty file or one of its own
 * kind, and never an input or another output. Each method throws {@link IllegalArgumentException} otherwise, and none changes a file.
 */
final class OutputPlan {
    private final InputFiles inputs;
    private final List<Declared> declared = new ArrayList<>();

    /** An output, and the paths below it that it may write. */
    private record Declared(String option, Path place, Predicate<Path> writesBelow) {
        boolean collidesWith(Path file) throws IOException {
            return place.startsWith(file)
                    || OutputFile.isSame(place, file)
                    || (file.startsWith(place) && writesBelow.test(place.relativize(file)));
        }
    }

    OutputPlan(InputFiles inputs) {
        this.inputs = inputs;
    }

    /** Declares a folder, whose writer spares the files of others in it. Folders are declared before files. */
    void addFolder(String option, Path folder, Predicate<Path> writesBelow) throws IOException {
        checkArgument(Files.isDirectory(folder) || !Files.exists(folder), "%s is not a folder", folder);
        declared.add(new Declared(option, placeOf(folder), writesBelow));
    }

    void addFile(String option, Path file, OutputKind kind) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a folder", file);
        if (Files.isRegularFile(file) && !OutputFile.isStandardStream(file)) {
            checkArgument(
                    !InputFiles.hasNameOfModel(file) && (kind.describes(file) || !inputs.contain(file)),
                    "%s would overwrite %s, which is a model or another input; give the output a name of its own",
                    option,
                    file);
        }
        kind.requireReplaceable(file);
        Path place = placeOf(file);
        for (Declared other : declared) {
            checkArgument(
                    !other.collidesWith(place),
                    "%s and %s need a file each, but both write %s",
                    other.option(),
                    option,
                    file);
        }
        declared.add(new Declared(option, place, _ -> true));
    }

    /** Resolves the links in a path, which need not exist yet. A pipe has no real path. */
    private static Path placeOf(Path path) throws IOException {
        Path absolute = path.toAbsolutePath();
        if (Files.isDirectory(absolute) || OutputFile.isReplaced(absolute)) {
            return absolute.toRealPath();
        }
        return placeOf(requireNonNull(absolute.getParent()))
                .resolve(absolute.getFileName())
                .normalize();
    }
}
