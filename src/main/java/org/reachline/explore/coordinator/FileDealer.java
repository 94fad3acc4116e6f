package org.reachline.explore.coordinator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;

/** Has some owners read files of a checkpoint, and chooses who reads each. */
final class FileDealer {
    /** Keeps the order to load them far below the largest message. */
    private static final int FILES_PER_ORDER = 4096;

    private FileDealer() {}

    /** Gives the status at the consistent cut at which they have read all. */
    static void load(
            List<StoredFile> files,
            List<SearchParty> owners,
            ReaderPatience patience,
            boolean needed,
            Waves waves,
            Poller poller,
            Consumer<WaveReport> then) {
        int end = Math.min(files.size(), FILES_PER_ORDER);
        waves.send(
                owners,
                new WaveOrder.Load(deal(files.subList(0, end), owners), patience, needed),
                _ -> poller.settle(status -> {
                    if (end < files.size()) {
                        load(files.subList(end, files.size()), owners, patience, needed, waves, poller, then);
                    } else {
                        then.accept(status);
                    }
                }));
    }

    /** A file is read on a node that holds it, if one of those has an owner. Among the candidates, the one with the fewest files so far gets it. */
    private static List<WaveOrder.Reading> deal(List<StoredFile> files, List<SearchParty> owners) {
        ListMultimap<String, SearchParty> byNode =
                Multimaps.index(owners, owner -> owner.node().name());
        Multiset<SearchParty> dealt = HashMultiset.create();
        List<WaveOrder.Reading> readings = new ArrayList<>();
        for (StoredFile file : files) {
            SearchParty reader = file.holders().stream()
                    .flatMap(holder -> byNode.get(holder.name()).stream())
                    .min(Comparator.comparingInt(dealt::count))
                    // The files of a few owners may be read by a far larger group.
                    .filter(owner -> dealt.count(owner) <= 2 * files.size() / owners.size())
                    .orElse(owners.get(readings.size() % owners.size()));
            dealt.add(reader);
            readings.add(new WaveOrder.Reading(reader.number(), file));
        }
        return readings;
    }
}
