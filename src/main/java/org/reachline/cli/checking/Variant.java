package org.reachline.cli.checking;

import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.check.ConstantSettings;
import org.reachline.check.Result;
import org.reachline.check.report.Wording;
import org.reachline.model.language.Sources;

/** A model under one combination of the values of {@code --set}. Thread-safe. */
public final class Variant {
    private final Path model;
    private final Map<String, String> varied;
    private final Supplier<Sources> files;

    /** They are known once it has been read. */
    private volatile ConstantSettings settings = ConstantSettings.NONE;

    Variant(Path model, Map<String, String> varied, Supplier<Sources> files) {
        this.model = model;
        this.varied = varied;
        this.files = files;
    }

    public Path model() {
        return model;
    }

    /** Returns the values of those constants that have several, as a user would write them. */
    public Map<String, String> varied() {
        return varied;
    }

    /** Reads the model, with all that is asked of it. */
    public Sources read() {
        Sources sources = files.get();
        settings = ConstantSettings.of(sources);
        return sources;
    }

    /** Gives a result its settings, whatever has become of the check. */
    public Result label(Result result) {
        return result.withSettings(settings);
    }

    @Override
    public String toString() {
        return varied.isEmpty() ? model.toString() : model + " with " + Wording.settings(varied);
    }
}
