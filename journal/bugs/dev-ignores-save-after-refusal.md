# `curlew dev` ignored a save after a refused deploy, and commands could not tell two clusters apart

**Found by** an independent model tester who followed the tutorial.

| It showed as | Cause and fix | Test |
|---|---|---|
| After the data refused a unique index, correcting the data and saving the file did nothing. | `dev` skipped any bundle that equalled the last one, deployed or not. A save now repeats a refused deploy. A changed directory does not, so a file that the cluster writes there starts no loop. | `dev_repeats_a_refused_deploy_when_the_unchanged_file_is_saved` |
| With two clusters of one application, a command said to change to the directory of one, and printed the same directory twice. | The advice assumed different directories. The error lists each cluster's `--url` and `--secret-file`. | `a_command_names_the_options_of_two_clusters_of_one_directory` |
