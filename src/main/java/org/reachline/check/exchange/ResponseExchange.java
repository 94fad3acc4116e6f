package org.reachline.check.exchange;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * Judges one {@code leads to}. Each region judges the waits that begin in it. Use once.
 *
 * <p>Most waits end before they reach an exit, or with it. Then the task that counts the region can judge them. Otherwise the exits lead
 * to sinks. In those the response at first never comes, so the trace of a failure tells which exit a wait can take. The longest wait from
 * the entry behind it is then found in the same way, and becomes the time of its sink. If a wait takes a second exit, the
 * waits behind all are sought at once, since each new time costs another search of the region.
 *
 * <p>Only the whole graph can judge a wait that leaves its region under fairness or with a least time, or that circles through several
 * regions by switches that take no time. It also judges one that passes through very many regions.
 */
final class ResponseExchange {
    private static final int MOST_REGIONS_OF_A_WAIT = 64;

    private final Claim.LeadsTo claim;
    private final EntryTruths truths;
    private final Inquiry inquiry;
    private final Model model;

    /** The verdict on the wait from some entries. It is undecided for those whose wait is being followed. */
    private final Map<Integer, Verdict> fromEntries = new HashMap<>();

    /** How many of those waits are being followed. */
    private int followed;

    ResponseExchange(Claim.LeadsTo claim, EntryTruths truths) {
        this.claim = claim;
        this.truths = truths;
        inquiry = truths.inquiry;
        model = inquiry.model;
    }

    /** The trace of a failure begins at some entry. The verdict is undecided if it rests on a guess. */
    Verdict judge() {
        List<Verdict> verdicts = new ArrayList<>();
        for (TaskRegion region : inquiry.regions) {
            StateFormula trigger = side(claim.trigger(), region, false);
            if (!trigger.equals(Folding.FALSE) && !(trigger instanceof StateFormula.Fires steps && steps.isEmpty())) {
                Verdict own = judge(
                        region,
                        new Claim.LeadsTo(
                                trigger,
                                side(claim.response(), region, true),
                                claim.least(),
                                claim.limit(),
                                claim.scope().select(region.configurations())));
                verdicts.add(own);
                if (isEndless(own) && claim.least() == Claim.LeadsTo.NO_LEAST && !inquiry.hasGuessed()) {
                    break;
                }
            }
        }
        return inquiry.hasGuessed() || inquiry.needsWholeGraph() ? Verdict.UNDECIDED : join(verdicts);
    }

    /** A side that is a state must not come to look like a step. */
    private StateFormula side(StateFormula formula, TaskRegion region, boolean hoped) {
        if (formula instanceof StateFormula.Fires) {
            return formula.select(region.configurations());
        }
        StateFormula folded = truths.fold(formula, region, hoped);
        return folded instanceof StateFormula.Fires ? new StateFormula.And(List.of(folded)) : folded;
    }

    private Verdict judge(TaskRegion region, Claim.LeadsTo own) {
        QuestionSetting setting = QuestionSetting.of(region);
        if (region.exits().isEmpty() || (claim.least() == Claim.LeadsTo.NO_LEAST && !mayOutlast(region, own))) {
            return inquiry.ask(new TaskQuestion(setting, setting.extend(own))).orElse(Verdict.UNDECIDED);
        }
        return withSinks(region, setting.starts(), sinking -> sinking.extend(own));
    }

    /** Whether a wait may go on beyond an exit. No formula tells that of the wait for a step. */
    private boolean mayOutlast(TaskRegion region, Claim.LeadsTo own) {
        if (own.response() instanceof StateFormula.Fires) {
            return true;
        }
        StateFormula waiting = StateFormula.not(own.response());
        StateFormula leaving =
                Folding.existsUntil(waiting, Folding.and(waiting, region.opening(model, target -> !answersAt(target))));
        StateFormula begun = Folding.and(
                own.trigger(), own.trigger() instanceof StateFormula.Fires ? Folding.existsNext(leaving) : leaving);
        return inquiry.holdsUntraced(
                region, region.entries(), Folding.existsUntil(Folding.TRUE, begun), claim.scope(), false);
    }

    private boolean answersAt(int entry) {
        return !(claim.response() instanceof StateFormula.Fires) && truths.holdsAt(claim.response(), entry, true);
    }

    /** Returns a verdict whose trace may end with an exit. */
    private Verdict withSinks(TaskRegion region, List<Integer> starts, Function<QuestionSetting, Claim> asked) {
        List<Integer> targets = region.targets(model);
        List<Long> times = new ArrayList<>(firstTimes(region));
        for (int exitsTaken = 1; ; exitsTaken++) {
            QuestionSetting setting = new QuestionSetting(region, starts, List.copyOf(times));
            Verdict verdict =
                    inquiry.ask(new TaskQuestion(setting, asked.apply(setting))).orElse(Verdict.UNDECIDED);
            if (verdict.value() != null || verdict.trace() == null || !times.contains(QuestionSetting.NEVER)) {
                return verdict;
            }
            int sink = targets.indexOf(entryAfter(verdict.trace()));
            boolean leaves = sink >= 0 && times.get(sink) == QuestionSetting.NEVER;
            // Another wait than that of the trace may leave, and be the quickest.
            if (verdict.trace().path() != Witness.Path.WHOLE
                    || claim.least() != Claim.LeadsTo.NO_LEAST
                    || (leaves && (claim.scope().hasFairness() || followed == MOST_REGIONS_OF_A_WAIT))) {
                inquiry.giveUpOnTasks();
                return verdict;
            }
            Verdict beyond = leaves ? waitFrom(targets.get(sink)) : Verdict.UNDECIDED;
            if (beyond.value() == null) {
                return verdict;
            } else if (timeOfSink(beyond).isEmpty()) {
                inquiry.giveUpOnTasks();
                return verdict;
            }
            times.set(sink, timeOfSink(beyond).orElseThrow());
            if (exitsTaken == 2 && !timeDirectWaits(targets, times)) {
                return Verdict.UNDECIDED;
            }
        }
    }

    private List<Long> firstTimes(TaskRegion region) {
        return region.targets(model).stream()
                .map(target -> answersAt(target) ? 0 : QuestionSetting.NEVER)
                .toList();
    }

    /** Gives each sink its time if the wait from its entry ends in that region. Returns false while some answer is outstanding. */
    private boolean timeDirectWaits(List<Integer> targets, List<Long> times) {
        boolean answered = true;
        for (int sink = 0; sink < targets.size(); sink++) {
            int entry = targets.get(sink);
            if (times.get(sink) == QuestionSetting.NEVER && inquiry.isEntry(entry)) {
                TaskRegion region = inquiry.regionOf(entry);
                QuestionSetting setting = new QuestionSetting(region, List.of(entry), firstTimes(region));
                TaskQuestion question = new TaskQuestion(setting, waitFromRoot(setting));
                Verdict beyond = inquiry.askAside(question).orElse(Verdict.UNDECIDED);
                if (timeOfSink(beyond).isPresent()) {
                    // A trace that leaves by this exit goes on with that of the wait behind it.
                    fromEntries.put(entry, beyond);
                    times.set(sink, timeOfSink(beyond).orElseThrow());
                }
                answered &= !inquiry.open().contains(question);
            }
        }
        return answered;
    }

    private static Optional<Long> timeOfSink(Verdict beyond) {
        return Optional.ofNullable(beyond.exactValue())
                .filter(time -> time.bitLength() < Integer.SIZE)
                .map(BigInteger::longValueExact);
    }

    private Claim waitFromRoot(QuestionSetting setting) {
        return setting.waitFromRoot(side(claim.response(), setting.region(), true));
    }

    /** A wait that comes back to an entry while that is being followed has no longest time so far. {@link #wholeTrace} sees to it. */
    private Verdict waitFrom(int entry) {
        if (fromEntries.putIfAbsent(entry, Verdict.UNDECIDED) == null) {
            followed++;
            fromEntries.put(entry, withSinks(inquiry.regionOf(entry), List.of(entry), this::waitFromRoot));
            followed--;
        }
        return requireNonNull(fromEntries.get(entry));
    }

    private int entryAfter(Verdict.Trace piece) {
        if (!piece.moves().isEmpty()
                && piece.moves().getLast() instanceof Move.Reconfigure(long _, int index)
                && inquiry.regionOf(piece.entry()).exits().contains(index)) {
            return model.switches().get(index).target();
        }
        return Witness.UNKNOWN_ENTRY;
    }

    /** Under fairness, a wait without a longest time may fail only by being early. */
    private boolean isEndless(Verdict verdict) {
        return verdict.trace() != null
                && verdict.value() == null
                && (!claim.scope().hasFairness()
                        || claim.limit() != Claim.LeadsTo.NO_LIMIT
                        || verdict.least() == null
                        || verdict.least().longValueExact() >= claim.least());
    }

    private Verdict join(List<Verdict> verdicts) {
        Comparator<Verdict> byTime =
                Comparator.comparing(verdict -> requireNonNull(verdict.value()).abs());
        BigInteger longest = verdicts.stream().anyMatch(verdict -> verdict.value() == null)
                ? null
                : verdicts.stream().max(byTime).map(Verdict::value).orElse(BigInteger.ZERO);
        Optional<Verdict> quickest =
                verdicts.stream().filter(verdict -> verdict.least() != null).min(Comparator.comparing(Verdict::least));
        Optional<Verdict> failure = verdicts.stream()
                .filter(this::isEndless)
                .findFirst()
                .or(() -> verdicts.stream()
                        .filter(verdict -> verdict.value() != null
                                && verdict.value().abs().compareTo(BigInteger.valueOf(claim.limit())) > 0)
                        .max(byTime))
                .or(() -> quickest.filter(verdict -> !verdict.holds()));
        return new Verdict(
                failure.isEmpty(),
                longest,
                quickest.map(Verdict::least).orElse(null),
                verdicts.stream().allMatch(Verdict::vacuous),
                failure.map(this::wholeTrace).orElse(null));
    }

    /** Goes on beyond each exit with the trace of the wait from there, if that has one. */
    private Verdict.Trace wholeTrace(Verdict first) {
        JoinedTrace trace = new JoinedTrace();
        for (Verdict.Trace piece = first.trace(); piece != null && trace.add(piece); ) {
            int entry = entryAfter(piece);
            if (!fromEntries.containsKey(entry)) {
                break;
            } else if (!trace.visit(entry)) {
                if (!trace.loopProgresses()) {
                    inquiry.giveUpOnTasks();
                }
                return trace.build();
            }
            piece = fromEntries.get(entry).trace();
        }
        Verdict.Trace whole = trace.build();
        if (first.value() == null && !fromEntries.isEmpty() && whole.path() != Witness.Path.WHOLE) {
            inquiry.giveUpOnTasks();
        }
        return whole;
    }
}
