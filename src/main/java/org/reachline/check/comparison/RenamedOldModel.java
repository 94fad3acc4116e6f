package org.reachline.check.comparison;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.model.language.Edits;
import org.reachline.model.language.Renaming;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * The old model with the names that a revision has changed beside other edits. It is used only if it would itself pass as a revision that
 * merely renames. So whatever passes against it would also have passed as two revisions, however wrong the guess at the names.
 *
 * @param renames a line for each name
 */
record RenamedOldModel(CheckedModel model, List<String> renames) {
    /** Is empty if no rename is found. It has the old model's result, which has the old names until it is {@link #checked}. */
    static Optional<RenamedOldModel> find(CheckedModel old, CheckedModel revised) {
        try {
            Renaming renaming = Renaming.between(old.sources, old.text, revised.sources, revised.text);
            // No test of the texts reads a result.
            return renaming.names().isEmpty()
                    ? Optional.empty()
                    : Optional.of(new CheckedModel(renaming.appliedTo(old.sources), old.result))
                            .filter(renamed -> onlyRenames(old, renamed))
                            .map(renamed -> new RenamedOldModel(renamed, renaming.descriptions()));
        } catch (ModelException _) {
            // A word that was taken for a name has another meaning too. The names then have to match.
            return Optional.empty();
        }
    }

    /** Is empty if a check is without a verdict. The new result mostly comes from the store, whose keys have no names. */
    CompletableFuture<Optional<RenamedOldModel>> checked(FurtherChecks further) {
        return !model.isJudged()
                ? CompletableFuture.completedFuture(Optional.empty())
                : further.check(model.parsed)
                        .thenApply(result -> Optional.of(new CheckedModel(model.sources, result))
                                .filter(CheckedModel::isJudged)
                                .map(judged -> new RenamedOldModel(judged, renames)));
    }

    /** Returns the renames and the further edits that lead to a revision. */
    Edits editsTo(CheckedModel revised) {
        return Edits.between(model.text, revised.text).after(renames);
    }

    private static boolean onlyRenames(CheckedModel old, CheckedModel renamed) {
        return SameModel.test(old, renamed)
                && new Weakenings(old, renamed, Edits.between(old.text, renamed.text), true)
                        .losses()
                        .isEmpty();
    }
}
