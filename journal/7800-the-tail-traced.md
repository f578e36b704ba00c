# 7800. The tail, traced
