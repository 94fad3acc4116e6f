package org.reachline.audit;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Counts how often the faults made the cluster go on from earlier work, which is what they are to test. */
final class Recoveries {
    private static final Pattern TASK = Pattern.compile("Task (\\w{8}) of job (\\S+) ");
    private static final Pattern MENDED = Pattern.compile("Task (\\w{8}) goes on with the tables");
    private static final Pattern RESUMED = Pattern.compile("Run (\\w{8})\\w* in attempt \\d+ starts from manifest");
    private static final Map<String, Pattern> EVENTS = Map.of(
            "searches that were mended",
            MENDED,
            "searches that went on from a checkpoint",
            RESUMED,
            "compositions that went on from a partial count",
            Pattern.compile("from a saved count that is partial"),
            "members that a leader added",
            Pattern.compile("Added \\S+ the catalog's members"));

    private Recoveries() {}

    static Multiset<String> count(List<Round> rounds, List<Exchange> record) {
        String log = rounds.stream().map(Round::log).collect(Collectors.joining());
        Multiset<String> counts = TreeMultiset.create();
        EVENTS.forEach((name, line) ->
                counts.add(name, (int) line.matcher(log).results().count()));
        Set<String> tasks =
                MENDED.matcher(log).results().map(line -> line.group(1)).collect(Collectors.toSet());
        RESUMED.matcher(log).results().forEach(line -> tasks.add(line.group(1)));
        Set<String> resumed = TASK.matcher(log)
                .results()
                .filter(line -> tasks.contains(line.group(1)))
                .map(line -> line.group(2))
                .collect(Collectors.toSet());
        var ended = new HashSet<String>();
        for (Exchange exchange : record) {
            if (exchange.showsEnd() && ended.add(exchange.job())) {
                boolean wentOn = resumed.contains(exchange.job())
                        || exchange.reply().at("/work/resumed_states").asLong() > 0;
                counts.add("jobs that resumed or were mended", wentOn ? 1 : 0);
                if (exchange.submission().owner().startsWith(Clients.SEARCHER)) {
                    counts.add(
                            wentOn ? "long searches that resumed or were mended" : "long searches that never had to");
                }
            }
        }
        return counts;
    }
}
