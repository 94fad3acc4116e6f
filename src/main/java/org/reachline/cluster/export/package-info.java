/** Lets a cluster's nodes make the Parquet files of a kept graph side by side, for the command that exports it. */
package org.reachline.cluster.export;
