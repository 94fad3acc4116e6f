package org.reachline.cli.output;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.report.Printable;
import org.reachline.check.report.Wording;
import org.reachline.cli.checking.Ticket;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;

/** Adds up the progress of many models, and keeps only a number of each that has ended. Thread-safe. */
final class TicketTally {
    private final int total;
    private final Map<Ticket, Told> open = new LinkedHashMap<>();
    private int ended;
    private Progress ofEnded = Progress.NONE;

    /** The verdicts that have been printed of a model. */
    private record Told(String model, Set<String> lines) {}

    TicketTally(int total) {
        this.total = total;
    }

    synchronized void add(Ticket ticket, String name) {
        open.put(ticket, new Told(name, new HashSet<>()));
    }

    /** The result is null if it cannot be had. */
    synchronized void end(Ticket ticket, @Nullable Result result) {
        long explored =
                result instanceof Result.Complete complete ? complete.work().exploredStates() : 0;
        Progress last = ticket.progress().get();
        ofEnded = ofEnded.plus(
                explored > last.states()
                        ? Progress.ofStates(explored, 0)
                        : Progress.ofStates(last.states(), 0).withZones(last.zones()));
        open.remove(ticket);
        ended++;
    }

    synchronized Progress progress() {
        return open.keySet().stream().map(ticket -> ticket.progress().get()).reduce(ofEnded, Progress::plus);
    }

    synchronized String remark() {
        List<VerdictsSoFar> known = open.keySet().stream()
                .flatMap(ticket -> Stream.ofNullable(ticket.progress().get().verdicts()))
                .toList();
        long decided =
                known.stream().mapToLong(one -> one.passed() + one.failed()).sum();
        long all = decided + known.stream().mapToLong(VerdictsSoFar::open).sum();
        return (known.isEmpty() ? "" : Wording.number(decided) + " of " + Wording.count(all, "verdict") + " known, ")
                + ended + " of " + Wording.count(total, "revision") + " done";
    }

    /** Returns lines for the verdicts that have become known since the last call, of models that have not ended. Among several, only failures. */
    synchronized List<String> news() {
        List<String> lines = new ArrayList<>();
        open.forEach((ticket, told) -> {
            VerdictsSoFar known = ticket.progress().get().verdicts();
            if (known != null) {
                addNews(told, "FAILS", known.findings(), Wording::some, lines);
                addNews(
                        told,
                        "holds",
                        total == 1 ? known.holding() : List.of(),
                        names -> String.join(", ", names),
                        lines);
            }
        });
        return lines;
    }

    private static void addNews(
            Told told, String verdict, List<String> names, Function<List<String>, String> listing, List<String> lines) {
        List<String> fresh = new ArrayList<>(names);
        fresh.removeIf(name -> !told.lines().add(verdict + name));
        if (!fresh.isEmpty()) {
            lines.add(Printable.line("%s: so far, %s: %s".formatted(told.model(), verdict, listing.apply(fresh))));
        }
    }
}
