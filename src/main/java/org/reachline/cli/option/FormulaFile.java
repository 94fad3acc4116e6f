package org.reachline.cli.option;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.Sources;
import picocli.CommandLine.Option;

/** The option that gives a PNML net its properties. Thread-safe. */
public final class FormulaFile {
    @Option(
            names = "--formulas",
            paramLabel = "FILE",
            description =
                    "A Model Checking Contest formula file, plain or gzipped. Each formula is a property of the PNML net.")
    private @Nullable Path file;

    /** Read once for all nets, since it may be a pipe. */
    private final Supplier<Sources> formulas = Suppliers.memoize(() -> Sources.collectUpToFault(requireNonNull(file)));

    public @Nullable Path file() {
        return file;
    }

    /** Throws {@link org.reachline.model.language.diagnostic.ModelException} if the file cannot be read. */
    public Sources addTo(Sources net) {
        return file == null ? net : net.withFormulas(formulas.get());
    }
}
