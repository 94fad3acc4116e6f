package org.reachline.check.job;

import com.google.common.collect.Iterables;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Configuration;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.VerdictsSoFar;

/** Gives a model's questions the names that their failures have in a result. */
record QuestionNames(ModelQuestions questions) {
    /** The progress of a job names no more findings, and no more requirements that hold. */
    private static final int MOST_NAMED = 100;

    Finding of(Question question) {
        return switch (question) {
            case Question.InvariantHolds(int where, int index) ->
                new Finding(
                        Counterexample.Kind.INVARIANT,
                        net(where).invariants().get(index).name(),
                        null,
                        net(where).name());
            case Question.NoDeadlock(int where) ->
                new Finding(
                        Counterexample.Kind.DEADLOCK,
                        Allowance.DEADLOCK.word(),
                        null,
                        net(where).name());
            case Question.PropertyHolds(int index) -> {
                Property property = questions.properties().get(index);
                yield new Finding(Counterexample.Kind.PROPERTY, property.name(), null, property.configuration());
            }
            case Question.Local local ->
                new Finding(
                        Counterexample.Kind.PROPERTY,
                        builtIn(local).orElseThrow().word(),
                        null,
                        net(local.configuration()).name());
            case Question.NeverTriggered _ ->
                new Finding(Counterexample.Kind.PROPERTY, Allowance.VACUOUS_PROPERTY.word(), null, null);
        };
    }

    /** Returns the built-in property or the kind of warning that a question belongs to, if any. */
    static Optional<Allowance> builtIn(Question question) {
        return Optional.ofNullable(
                switch (question) {
                    case Question.NoStandstill _ -> Allowance.NO_STANDSTILL;
                    case Question.NoTimeLock _ -> Allowance.NO_TIME_LOCK;
                    case Question.NoLostEvent _ -> Allowance.NO_EVENT_LOST;
                    case Question.NoKeepLoss _ -> Allowance.KEEP_ALL_LOSES_NOTHING;
                    case Question.NeverEntered _ -> Allowance.EVERY_TARGET_ENTERED;
                    case Question.NeverTriggered _ -> Allowance.VACUOUS_PROPERTY;
                    case Question.NothingToKeep _ -> Allowance.NOT_KEPT;
                    case Question.NoSwitchOnlyState _ -> Allowance.SWITCH_ONLY;
                    case Question.NoZeroTimeCycle _ -> Allowance.ZERO_TIME_CYCLE;
                    case Question.InvariantHolds _, Question.NoDeadlock _, Question.PropertyHolds _ -> null;
                });
    }

    /** Whether its failure is a finding with a trace, which a denied warning is not. */
    boolean hasCounterexample(Question question) {
        return questions.isFindingIfFailed(question)
                && builtIn(question).filter(Allowance::isWarning).isEmpty();
    }

    VerdictsSoFar summaryOf(Board board) {
        Set<String> holding = new LinkedHashSet<>();
        Set<String> notHolding = new HashSet<>();
        Set<String> findings = new LinkedHashSet<>();
        int passed = 0;
        int open = 0;
        for (Question question : Iterables.filter(questions.all(), questions::isFindingIfFailed)) {
            Ruling ruling = board.ruling(question).orElse(null);
            Finding name = of(question);
            if (ruling instanceof Ruling.Passed) {
                passed++;
                holding.add(requirement(name));
            } else if (ruling instanceof Ruling.Failed) {
                findings.add(name.name());
                notHolding.add(requirement(name));
            } else if (board.isOpen(question)) {
                open++;
                notHolding.add(requirement(name));
            }
        }
        holding.removeAll(notHolding);
        return new VerdictsSoFar(
                passed,
                findings.size(),
                open,
                holding.stream().limit(MOST_NAMED).toList(),
                findings.stream().limit(MOST_NAMED).toList());
    }

    private static String requirement(Finding name) {
        return name.kind() == Counterexample.Kind.DEADLOCK ? "no deadlock" : name.rule();
    }

    private Configuration net(int index) {
        return questions.model().configurations().get(index);
    }
}
