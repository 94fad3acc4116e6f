/** Writes a numbered graph as a folder of Parquet files. */
package org.reachline.check.export.parquet;
