package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.ConstantValues;
import org.reachline.cli.option.FormulaFile;
import org.reachline.cli.option.IgnoredToolData;
import org.reachline.cli.option.PathConverter;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.OldModel;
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
            description = "A .tnces or .pnml file, plain or gzipped, or a folder of them.")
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

    @Mixin
    private IgnoredToolData ignoredTools;

    @Mixin
    private KnownByName knownByName;

    @Mixin
    private ConstantValues constants;

    @Mixin
    private FormulaFile formulas;

    /** Returns a model's files together with those that every model is to have. */
    public Sources complete(Sources model) {
        Sources reviewed =
                accepted.isEmpty() ? model : model.asking(model.asked().accepting(accepted));
        return ignoredTools.addTo(constants.addTo(knownByName.addTo(formulas.addTo(reviewed))));
    }

    public InputFiles inputs() {
        return new InputFiles(models).and(against).and(formulas.file());
    }

    public List<Path> files(PrintWriter err) throws IOException {
        // A malformed value is told once, and not for each model.
        var _ = constants.values();
        return ModelFiles.of(models, constants, err);
    }

    /** Throws {@link ModelException} if the old model is invalid, since no revision could be compared with it. */
    public @Nullable Sources old() {
        if (against == null) {
            checkArgument(!knownByName.isGiven(), "--known-by-name needs --against");
            checkArgument(accepted.isEmpty(), "--accept needs --against");
            return null;
        }
        Sources files = Sources.collect(against);
        Sources old = OldModel.askedLike(complete(files), files);
        var _ = ModelReader.parse(old);
        return old;
    }
}
