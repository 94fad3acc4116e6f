package org.reachline.check.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.check.Finding;
import org.reachline.check.PropertyResult;
import org.reachline.check.Undecided;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Allowance;

/** All that keeps a board's model from passing, though it is no finding. Not thread-safe, and the board does not change meanwhile. */
final class OpenRequirements {
    private final Board board;
    private final ModelQuestions questions;
    private final Model model;
    private final List<Question> open;
    private final Set<UndecidedProperty> doubts = new LinkedHashSet<>();
    private final Map<UndecidedProperty, String> obstacles = new HashMap<>();

    /** @param fairPathSites the verdicts of {@link FairPathSites} that a count has given */
    OpenRequirements(Board board, KnownWarnings warnings, List<PropertyResult> fairPathSites) {
        this.board = board;
        questions = board.questions();
        model = questions.model();
        open = board.open().stream().filter(questions::isRequired).toList();
        Set<Integer> targets = model.switches().stream().map(Switch::target).collect(Collectors.toSet());
        for (Question question : open) {
            Allowance what = QuestionNames.builtIn(question).orElse(null);
            if (question instanceof Question.Local local
                    && what != null
                    && !what.isWarning()
                    && !questions.allows(what, local.configuration())
                    && (what != Allowance.EVERY_TARGET_ENTERED || targets.contains(local.configuration()))) {
                doubts.add(new UndecidedProperty(what, local.configuration()));
                obstacles.putIfAbsent(new UndecidedProperty(what, local.configuration()), obstacleOf(question));
            }
        }
        FairPathSites.inDoubt(board, fairPathSites)
                .forEach(index -> doubts.add(new UndecidedProperty(Allowance.FAIR_PATH_EXISTS, index)));
        warnings.unjudged().forEach((kind, configuration) -> {
            if (questions.denies(kind)) {
                doubts.add(new UndecidedProperty(kind, configuration));
            }
        });
    }

    /** Returns where a built-in property, or a kind of warning that the model denies, is open. The model may accept some of them. */
    List<UndecidedProperty> doubts() {
        return List.copyOf(doubts);
    }

    /** Whether a claim of {@code fair_path_exists} is open. */
    boolean includesFairPaths() {
        return open.stream()
                .anyMatch(question -> question instanceof Question.PropertyHolds(int index)
                        && questions.properties().get(index).name().equals(Allowance.FAIR_PATH_EXISTS.word()));
    }

    /** Whether a count could decide anything that the model needs to pass. */
    boolean awaitsCount() {
        return !requirements(_ -> "", _ -> "").isEmpty();
    }

    /** The functions say why something is open. A deadlock and an invariant have the cause of {@link Allowance#DEADLOCK} in their configuration. */
    List<Undecided> undecided(Function<UndecidedProperty, String> whyBuiltIn, Function<Property, String> whyOwn) {
        List<Undecided> undecided = new ArrayList<>();
        board.contradiction()
                .ifPresent(subject -> undecided.add(Undecided.ofContradiction(
                        subject, model.configurations().get(model.initial()).location())));
        questions.parsed().unreadToolData().forEach(data -> undecided.add(Undecided.of(data)));
        undecided.addAll(requirements(whyBuiltIn, whyOwn));
        return undecided;
    }

    private List<Undecided> requirements(
            Function<UndecidedProperty, String> whyBuiltIn, Function<Property, String> whyOwn) {
        List<Undecided> undecided = new ArrayList<>();
        for (Question question : open) {
            switch (question) {
                case Question.InvariantHolds(int where, int index) ->
                    undecided.add(ofState(
                            question,
                            model.configurations()
                                    .get(where)
                                    .invariants()
                                    .get(index)
                                    .location(),
                            whyBuiltIn.apply(new UndecidedProperty(Allowance.DEADLOCK, where)) + obstacleOf(question)));
                case Question.NoDeadlock(int where) ->
                    undecided.add(ofState(
                            question,
                            model.configurations().get(where).location(),
                            whyBuiltIn.apply(new UndecidedProperty(Allowance.DEADLOCK, where)) + obstacleOf(question)));
                case Question.PropertyHolds(int index) -> {
                    Property property = questions.properties().get(index);
                    undecided.add(new Undecided(
                            property.name(),
                            property.configuration(),
                            property.location(),
                            whyOwn.apply(property) + obstacleOf(question)));
                }
                default -> {}
            }
        }
        doubts.forEach(doubt -> doubt.unlessRuled(
                        questions.parsed(), whyBuiltIn.apply(doubt) + obstacles.getOrDefault(doubt, ""))
                .ifPresent(undecided::add));
        return undecided;
    }

    /** Returns what to add to the cause. */
    private String obstacleOf(Question question) {
        return board.obstacle(question).map(words -> "; " + words).orElse("");
    }

    private Undecided ofState(Question question, Location location, String cause) {
        Finding name = new QuestionNames(questions).of(question);
        return new Undecided(name.rule(), name.configuration(), location, cause, name.kind());
    }
}
