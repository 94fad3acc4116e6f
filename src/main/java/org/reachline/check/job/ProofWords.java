package org.reachline.check.job;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.check.PropertyResult;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;

/** Adds to the verdicts on properties how a board came by them, and the bounds that stand in place of values. Use once. */
final class ProofWords {
    private final Board board;
    private final ModelQuestions questions;
    private final Map<String, Integer> ownByTitle = new HashMap<>();
    private final SetMultimap<String, String> proofs = LinkedHashMultimap.create();
    private final SetMultimap<String, String> refutations = LinkedHashMultimap.create();

    ProofWords(Board board) {
        this.board = board;
        questions = board.questions();
    }

    List<PropertyResult> addedToAll(List<PropertyResult> properties) {
        return addedWhere(_ -> true, properties).stream()
                .map(result ->
                        result.provedBy() == null ? result.withProof("the model's structure", null, null) : result)
                .toList();
    }

    /** Leaves a property as it is unless it rests on a ruling on one of some questions. */
    List<PropertyResult> addedWhere(Predicate<Question> told, List<PropertyResult> properties) {
        questions.all().stream().filter(told).forEach(this::note);
        return properties.stream().map(this::addedTo).toList();
    }

    private void note(Question question) {
        String title = QuestionNames.builtIn(question).map(Allowance::word).orElse("");
        if (question instanceof Question.PropertyHolds(int index)) {
            Property property = questions.properties().get(index);
            title = Allowance.named(property.name()).isPresent() ? property.name() : property.title();
            ownByTitle.put(title, index);
        }
        switch (board.ruling(question).orElse(null)) {
            case Ruling.Passed proof -> proofs.put(title, proof.provedBy());
            case Ruling.Failed failure -> refutations.put(title, failure.foundBy());
            case Ruling.Seen _ -> proofs.put(title, "a real run");
            case null -> {}
        }
    }

    private PropertyResult addedTo(PropertyResult result) {
        Set<String> words = (refutations.containsKey(result.title()) ? refutations : proofs).get(result.title());
        if (words.isEmpty()) {
            return result;
        }
        String how = String.join("; ", words);
        Integer property = ownByTitle.get(result.title());
        if (property == null
                || !(board.ruling(new Question.PropertyHolds(property)).orElse(null) instanceof Ruling.Passed proof)) {
            return result.withProof(how, null, null);
        }
        return result.withProof(
                how,
                result.value() == null && proof.atMost() != null ? BigInteger.valueOf(proof.atMost()) : null,
                result.least() == null && proof.atLeast() != null && questions.hasLeast(property)
                        ? BigInteger.valueOf(proof.atLeast())
                        : null);
    }
}
