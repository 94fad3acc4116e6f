package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.BlockFlags;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.FormulaFile;
import org.reachline.cli.option.IgnoredToolData;
import org.reachline.cli.option.PathConverter;
import org.reachline.model.language.ComparedLibraries;
import org.reachline.model.language.Libraries;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name the models to check, and the old one that they are compared with. */
public final class Revisions {
    @Parameters(
            arity = "1..*",
            paramLabel = "MODEL",
            converter = PathConverter.OfModels.class,
            description = "A .tnces or .pnml file, plain or gzipped, a folder of them, or an .fbt, .sub or .sys file.")
    private List<Path> models;

    @Option(
            names = "--against",
            paramLabel = "OLD",
            description = "Also say what was edited since this model, and which findings are new, known or fixed.")
    private @Nullable Path against;

    @Option(
            names = "--accept",
            paramLabel = "NAME",
            description =
                    "With --against: accept the change to this requirement, and record that in the result. May be repeated.")
    private List<String> accepted = new ArrayList<>();

    @Option(
            names = "--only",
            paramLabel = "NAME",
            description =
                    "Judge only this configuration, instance or requirement, or 'NAME in CONFIGURATION'. The result says what is left out. May be repeated.")
    private List<String> only = new ArrayList<>();

    @Mixin
    private IgnoredToolData ignoredTools;

    @Mixin
    private KnownByName knownByName;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private FormulaFile formulas;

    @Mixin
    private BlockFlags blocks;

    /** Returns a model's files together with those that every model is to have. */
    private Sources complete(Sources model, Map<String, String> values, @Nullable Sources old) {
        List<String> options =
                old == null ? blocks.options() : OldModel.optionsForRevision(model, old, blocks.options());
        Sources asked = accepted.isEmpty() && only.isEmpty()
                ? model
                : model.asking(model.asked().accepting(accepted).confinedTo(only));
        return ignoredTools.addTo(knownByName
                .addTo(formulas.addTo(asked.withBlockOptions(options)))
                .setting(values));
    }

    /** Whether each model is checked under several values of its constants. */
    public boolean sweeps() {
        return !constants.varied().isEmpty();
    }

    public boolean isConfined() {
        return !only.isEmpty();
    }

    /** Returns what is to be checked of some models, in order. */
    public List<Variant> variants(
            List<Path> files, @Nullable Sources old, BiFunction<Path, Libraries, Sources> collector) {
        Function<Path, Libraries> libraries = against == null
                ? _ -> new Libraries(blocks.libraries())
                : new ComparedLibraries(against, blocks.libraries())::ofRevision;
        Function<Path, Sources> reader = file -> collector.apply(file, libraries.apply(file));
        Map<String, String> values = constants.values();
        return sweeps()
                ? files.stream()
                        .flatMap(file -> sweep(file, Suppliers.memoize(() -> reader.apply(file))).stream())
                        .toList()
                : files.stream()
                        .map(file -> new Variant(file, Map.of(), () -> complete(reader.apply(file), values, old)))
                        .toList();
    }

    /** The model is read once, so that all values meet the same text. */
    private List<Variant> sweep(Path file, Supplier<Sources> model) {
        Set<String> varied = Set.copyOf(constants.varied());
        return constants.combinations(model).stream()
                .map(values -> new Variant(
                        file, Maps.filterKeys(values, varied::contains), () -> complete(model.get(), values, null)))
                .toList();
    }

    public InputFiles inputs() {
        return new InputFiles(models).and(against).and(formulas.file());
    }

    public List<Path> files(PrintWriter err) throws IOException {
        // A malformed value is told once, and not for each model.
        var _ = constants.values();

        var _ = Questions.NONE.confinedTo(only);
        List<Path> files = ModelFiles.of(models, constants, blocks.libraries(), err);
        blocks.requireIoTypes(
                Stream.concat(files.stream(), Stream.ofNullable(against)).toList());
        return files;
    }

    /** Throws {@link ModelException} if the old model is invalid, since no revision could be compared with it. */
    public @Nullable Sources old(List<Path> revisions) {
        if (against == null) {
            checkArgument(!knownByName.isGiven(), "--known-by-name needs --against");
            checkArgument(accepted.isEmpty(), "--accept needs --against");
            return null;
        }
        checkArgument(only.isEmpty(), "--against needs every requirement of both models, so it refuses --only");
        checkArgument(!sweeps(), "--against takes one value for each constant of --set");
        Sources files = new ComparedLibraries(against, blocks.libraries()).collectOld(revisions);
        Sources old = OldModel.askedLike(complete(files, constants.values(), null), files);
        var _ = ModelReader.parse(old);
        return old;
    }
}
