package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.ModelException;

/** Asks of an old model what is asked of its revision, so that their results can be compared. */
public final class OldModel {
    private OldModel() {}

    /** Returns the old model of a revision that has one. */
    public static Sources of(Sources revision) {
        return askedLike(revision, requireNonNull(revision.against()));
    }

    /**
     * Gives it the revision's formulas, ignored tools, and those options for function blocks and constants that it has. Its own questions come first. May throw
     * {@link ModelException} if it is invalid.
     */
    public static Sources askedLike(Sources revision, Sources old) {
        return withKnownConstants(withFormulas(revision, old), revision.asked().settings())
                .withBlockOptions(
                        old.asked().blockOptions().isEmpty()
                                ? ControllerSettings.optionsFor(
                                        old, revision.asked().blockOptions())
                                : List.of())
                .ignoringToolData(Stream.of(old, revision)
                        .flatMap(model -> model.asked().ignoreToolData().stream())
                        .distinct()
                        .toList());
    }

    /** Returns the options for function blocks without those that only the old model can take. One that neither knows stays, and is refused. */
    public static List<String> optionsForRevision(Sources revision, Sources old, List<String> lines) {
        try {
            List<String> own = ControllerSettings.optionsFor(revision, lines);
            return lines.stream()
                    .filter(line ->
                            own.contains(line) || !old.asked().blockOptions().contains(line))
                    .toList();
        } catch (ModelException _) {
            // Reading the revision says what is wrong with it.
            return lines;
        }
    }

    private static Sources withFormulas(Sources revision, Sources old) {
        String name = revision.asked().formulas();
        if (name == null || old.asked().formulas() != null) {
            return old;
        }
        return old.withFormulas(new Sources(
                name,
                Maps.filterKeys(
                        revision.files(),
                        file -> name.equals(file) && !old.files().containsKey(file))));
    }

    /** Sets only the constants that a model has, and that are not set yet. */
    public static Sources withKnownConstants(Sources old, Map<String, String> values) {
        Map<String, String> unset =
                Maps.difference(values, old.asked().settings()).entriesOnlyOnLeft();
        Set<String> declared = unset.isEmpty() ? Set.of() : ModelReader.constantNames(old);
        return old.setting(Maps.filterKeys(unset, name -> declared.contains(Questions.normalized(name))));
    }
}
