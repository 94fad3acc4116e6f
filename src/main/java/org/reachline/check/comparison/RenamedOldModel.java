package org.reachline.check.comparison;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.model.language.Edits;
import org.reachline.model.language.Renaming;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * The old model with the names that a revision has changed beside other edits. It is used only if it would itself pass as a revision that
 * merely renames. So whatever passes against it would also have passed as two revisions, however wrong the guess at the names.
 *
 * @param renames a line for each name
 */
record RenamedOldModel(CheckedModel model, List<String> renames) {
    /** Is empty if no rename is found, or a check is without a verdict. The new result mostly comes from the store, whose keys have no names. */
    static CompletableFuture<Optional<RenamedOldModel>> find(
            CheckedModel old, CheckedModel revised, FurtherChecks further) {
        try {
            Renaming renaming = Renaming.between(old.sources, old.text, revised.sources, revised.text);
            if (old.isJudged() && !renaming.names().isEmpty()) {
                Sources renamed = renaming.appliedTo(old.sources);
                // No test of the texts reads a result.
                CheckedModel unchecked = new CheckedModel(renamed, old.result);
                if (onlyRenames(old, unchecked)) {
                    return further.check(unchecked.parsed)
                            .thenApply(result -> Optional.of(new CheckedModel(renamed, result))
                                    .filter(CheckedModel::isJudged)
                                    .map(model -> new RenamedOldModel(model, renaming.descriptions())));
                }
            }
        } catch (ModelException _) {
            // A word that was taken for a name has another meaning too. The names then have to match.
        }
        return CompletableFuture.completedFuture(Optional.empty());
    }

    private static boolean onlyRenames(CheckedModel old, CheckedModel renamed) {
        return SameModel.test(old, renamed)
                && new Weakenings(old, renamed, Edits.between(old.text, renamed.text), true)
                        .losses()
                        .isEmpty();
    }
}
