package org.reachline.audit;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.audit.Breach.Promise;

/**
 * Judges from the nodes' logs whether each search went on from the last checkpoint that it had saved. It leaves out
 * tasks with reuse, since another job may rightly begin the same one again.
 */
final class CheckpointRules {
    private static final Pattern TASK = Pattern.compile("Task (\\w{8}) of job (\\S+) ");
    private static final Pattern EVENT = Pattern.compile(
            "Run (\\w{8})\\w* in attempt (\\d+) (committed|starts from) (?:nothing|manifest-(\\d+)-(\\d+))");

    private final List<Round> rounds;
    private final List<Breach> breaches = new ArrayList<>();
    private int judged;

    private record Event(String task, long attempt, boolean saves, long savedBy, long number, int round, String line) {
        static final Comparator<Event> BY_CHECKPOINT =
                comparingLong(Event::savedBy).thenComparingLong(Event::number);

        static Event of(MatchResult line, int round) {
            boolean any = line.group(4) != null;
            return new Event(
                    line.group(1),
                    Long.parseLong(line.group(2)),
                    line.group(3).equals("committed"),
                    any ? Long.parseLong(line.group(4)) : -1,
                    any ? Long.parseLong(line.group(5)) : -1,
                    round,
                    line.group());
        }
    }

    CheckpointRules(List<Round> rounds, List<Exchange> record) {
        this.rounds = rounds;
        Set<String> jobs = record.stream()
                .filter(exchange -> exchange.kind() == Exchange.Kind.SUBMIT
                        && exchange.submission().has("reuse", false))
                .map(Exchange::job)
                .collect(Collectors.toSet());
        Set<String> tasks = rounds.stream()
                .flatMap(round -> TASK.matcher(round.log()).results())
                .filter(line -> jobs.contains(line.group(2)))
                .map(line -> line.group(1))
                .collect(Collectors.toSet());
        // An attempt logs on one node, so a stable sort gives the order whatever the nodes' clocks say.
        IntStream.range(0, rounds.size())
                .boxed()
                .flatMap(round ->
                        EVENT.matcher(rounds.get(round).log()).results().map(line -> Event.of(line, round)))
                .filter(event -> tasks.contains(event.task()))
                .sorted(comparingLong(Event::attempt))
                .collect(Collectors.groupingBy(Event::task))
                .values()
                .forEach(this::checkTask);
    }

    List<Breach> breaches() {
        return breaches;
    }

    /** Returns how often a search had to go on from a checkpoint. */
    int judged() {
        return judged;
    }

    private void checkTask(List<Event> events) {
        Event saved = null;
        for (Event event : events) {
            if (event.saves()) {
                saved = event;
            } else if (saved != null && !mayHaveLostBothCopies(events.getFirst().round(), event.round())) {
                judged++;
                if (Event.BY_CHECKPOINT.compare(event, saved) < 0) {
                    breaches.add(new Breach(Promise.RESUMES_LAST_CHECKPOINT, event.line() + ", but " + saved.line()));
                }
            }
        }
    }

    /** A checkpoint shares files with earlier ones, so all damage since the task began counts. */
    private boolean mayHaveLostBothCopies(int firstRound, int lastRound) {
        List<Fault> faults = rounds.subList(Math.min(firstRound, lastRound), lastRound + 1).stream()
                .flatMap(round -> round.faults().stream())
                .toList();
        return faults.contains(Fault.FLIP_STORES)
                || faults.stream().filter(Fault::losesWrites).count() > 1;
    }
}
