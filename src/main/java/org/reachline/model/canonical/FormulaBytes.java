package org.reachline.model.canonical;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/**
 * Gives a formula for each configuration of a model the form that a task's bytes have. As a tree of named objects, a
 * formula within the language's limits can be too large for a message, and too deep for the thread that reads it.
 */
public final class FormulaBytes {
    private final Permutation unchanged;

    public FormulaBytes(Model model) {
        int places = model.configurations().stream()
                .mapToInt(configuration -> configuration.places().size())
                .max()
                .orElse(0);
        unchanged = Permutation.of(IntStream.range(0, places).toArray());
    }

    public byte[] write(List<Formula> formulas) {
        NumberWriter out = new NumberWriter().write(formulas.size());
        formulas.forEach(formula -> TaskWriter.writeFormula(formula, unchanged, out));
        return out.toBytes();
    }

    /** Returns formulas that mean the same as those that were written. */
    public static List<Formula> read(byte[] bytes) {
        NumberReader in = new NumberReader(bytes);
        return in.readList(() -> TaskReader.readFormula(in));
    }
}
