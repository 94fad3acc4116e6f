package org.reachline.explore.coordinator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.WaveOrder;

/** Chooses which owner reads each file of a checkpoint. */
final class FileDealer {

    private FileDealer() {}

    /** A file is read on a node that holds it, if one of those has an owner. Among the candidates, the one with the fewest files so far gets it. */
    static List<WaveOrder.Reading> deal(List<StoredFile> files, List<SearchParty> owners) {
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
