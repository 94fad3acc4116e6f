package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.IoTypes;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.BlockOptions;
import picocli.CommandLine.Option;

/** The options that say how a controller in IEC 61499 is read. */
public final class BlockFlags {
    @Option(names = "--library", paramLabel = "DIR", description = "Where IEC 61499 types are found. May be repeated.")
    private List<Path> libraries = new ArrayList<>();

    @Option(
            names = "--application",
            paramLabel = "NAME",
            description = "Read only this application of a .sys file, or a subapplication such as Line.Sorter.")
    private @Nullable String application;

    @Option(
            names = "--range",
            paramLabel = "VAR=FROM..TO",
            description = "The values of a function block's integer or time. May be repeated.")
    private List<String> ranges = new ArrayList<>();

    @Option(
            names = "--io",
            paramLabel = "TYPE",
            description = "Take this type of service block for inputs and outputs. May be repeated.")
    private List<String> ioTypes = new ArrayList<>();

    @Option(
            names = "--trigger",
            paramLabel = "EVENT",
            description = "Send a function block this event once, and nothing else from outside. May be repeated.")
    private List<String> triggers = new ArrayList<>();

    @Option(
            names = "--anytime",
            paramLabel = "EVENT",
            description = "Let this event of a function block, such as INIT, come at any time. May be repeated.")
    private List<String> anytime = new ArrayList<>();

    public List<Path> libraries() {
        libraries.forEach(folder -> checkArgument(Files.isDirectory(folder), "the library %s is no folder", folder));
        return libraries;
    }

    /** A job's files were read with its own options, so none may be given beside it. */
    public void requireNoneForJob() {
        checkArgument(
                libraries.isEmpty() && options().isEmpty(),
                "a job keeps its own --library, --application, --range, --io, --trigger and --anytime; for others, give the MODEL");
    }

    public Sources addTo(Sources model) {
        return model.withBlockOptions(options());
    }

    public List<String> options() {
        return Stream.of(
                        lines(BlockOptions.Kind.APPLICATION, Stream.ofNullable(application)),
                        lines(BlockOptions.Kind.RANGE, ranges.stream()),
                        lines(BlockOptions.Kind.IO, ioTypes.stream()),
                        lines(BlockOptions.Kind.TRIGGER, triggers.stream()),
                        lines(BlockOptions.Kind.ANYTIME, anytime.stream()))
                .flatMap(lines -> lines)
                .toList();
    }

    /** Reads a model's files, and adds these options. */
    public Sources collect(Path model) {
        requireIoTypes(List.of(model));
        return addTo(Sources.collect(model, libraries()));
    }

    /** Refuses an {@code --io} that serves none of a command's models. */
    public void requireIoTypes(List<Path> models) {
        for (String type : ioTypes) {
            checkArgument(models.stream().anyMatch(model -> mayUse(model, type)), IoTypes.unknown(type));
        }
    }

    /** A pipe can be read only once, and a model that cannot be read says so itself. */
    private boolean mayUse(Path model, String type) {
        try {
            return !Files.isRegularFile(model) || IoTypes.isKnown(type, Sources.collect(model, libraries()));
        } catch (ModelException _) {
            return true;
        }
    }

    private static Stream<String> lines(BlockOptions.Kind kind, Stream<String> values) {
        return values.map(value -> kind.word() + " " + value);
    }
}
