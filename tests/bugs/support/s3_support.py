"""Helpers of the S3 reproduction scripts."""

import os
import sys

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
IS_CONTROL = "--control" in sys.argv[2:]
