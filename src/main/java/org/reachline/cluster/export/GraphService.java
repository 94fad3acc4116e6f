package org.reachline.cluster.export;

import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PartStore;

/** What a catalog member offers to an export. Thread-safe; calls may block. */
public interface GraphService {
    /** Has no graphs and no nodes. */
    GraphService NONE = new GraphService() {
        @Override
        public GraphSource graphs() {
            return PartStore.NONE;
        }

        @Override
        public StretchReply ask(StretchRequest request) {
            return new StretchReply.Declined("this member passes nothing on");
        }
    };

    GraphSource graphs();

    /** Passes a request on to the node that it names. */
    StretchReply ask(StretchRequest request);
}
